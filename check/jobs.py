"""Runs the parts of the check side by side, each as a process of its own, with its own clusters and ports."""
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor, as_completed

PORTS_EACH = 50
STAGGER = 4  # seconds between the first starts, since a starting cluster takes several cores


def run_all(jobs, shared, first_port, at_once):
    """`jobs` are lists of arguments for check/run, which each also gets those in `shared`. Returns whether all passed."""
    processes, began, failed, ending = [], time.monotonic(), [], threading.Event()

    def run(at, arguments):
        command = [sys.executable, sys.argv[0], *shared, *arguments, "--port", first_port + PORTS_EACH * at]
        if ending.wait(STAGGER * at if at < at_once else 0):
            return None
        started = time.monotonic()
        processes.append(process := subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True))
        said = process.communicate()[0]
        return " ".join(map(str, arguments)), process.returncode, time.monotonic() - started, said

    print(f"{len(jobs)} parts, {at_once} at a time. Each is printed when it ends.", flush=True)
    pool = ThreadPoolExecutor(at_once)
    try:
        for done in as_completed([pool.submit(run, *job) for job in enumerate(jobs)]):
            name, code, seconds, said = done.result()
            print(f"\n=== {name}: {'FAILED' if code else 'passed'} in {seconds:.0f} s\n{said}", end="", flush=True)
            failed += [name] * bool(code)
    finally:
        ending.set()
        for process in processes:
            process.terminate()  # it then stops its cluster
    print(f"\n{len(jobs) - len(failed)} of {len(jobs)} parts passed, in {time.monotonic() - began:.0f} s.", *(f"FAILED: {name}" for name in failed), sep="\n")
    return not failed
