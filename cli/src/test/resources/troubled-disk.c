/* Preloaded into a node. Its syncs are slow while the file SWITCHES/slow-disk exists, and its
   disk seems to have 100 MB free while SWITCHES/disk-full does. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sys/statvfs.h>
#include <unistd.h>

static int sync_late(const char *name, int file) {
  if (access(SWITCHES "/slow-disk", F_OK) == 0) sleep(1);
  return ((int (*)(int))dlsym(RTLD_NEXT, name))(file);
}

int fsync(int file) { return sync_late("fsync", file); }

int fdatasync(int file) { return sync_late("fdatasync", file); }

int statvfs64(const char *path, struct statvfs64 *disk) {
  int result = ((int (*)(const char *, struct statvfs64 *))dlsym(RTLD_NEXT, "statvfs64"))(path, disk);
  if (result == 0 && access(SWITCHES "/disk-full", F_OK) == 0) {
    disk->f_bavail = (100 << 20) / disk->f_frsize;
  }
  return result;
}

/* On a 64-bit machine the two are the same, and each Java calls one of them. */
int statvfs(const char *path, struct statvfs *disk) { return statvfs64(path, (struct statvfs64 *)disk); }
