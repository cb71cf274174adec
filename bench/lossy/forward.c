/* Carries IP packets between the regions' TUN devices, late and with losses. run.py starts it.
 *
 * Arguments: the share of packets to lose, the number of regions, each region's open device, and
 * the table of round trips in milliseconds, row by row.
 *
 * Region r has the address 10.9.r.1, but is dialled as 10.8.r.1, so that packets inside a region
 * come through here too. Swapping the 8 and the 9 in both addresses leaves every checksum right.
 */
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { MAX_REGIONS = 16, TICK_MICROS = 500, IP_HEADER_BYTES = 20, SOURCE = 12, DESTINATION = 16 };

struct packet {
  struct packet *next;
  int64_t due_micros;
  size_t size;
  uint8_t bytes[];
};

struct queue {
  struct packet *first, *last;
};

static double loss;
static int regions;
static int devices[MAX_REGIONS];
static int64_t delay_micros[MAX_REGIONS][MAX_REGIONS];

static int64_t now_micros(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * INT64_C(1000000) + now.tv_nsec / 1000;
}

static void enqueue(struct queue *queue, const uint8_t *bytes, size_t size, int64_t due_micros) {
  struct packet *packet = malloc(sizeof *packet + size);
  if (!packet) abort();
  *packet = (struct packet){.due_micros = due_micros, .size = size};
  memcpy(packet->bytes, bytes, size);
  packet->bytes[SOURCE + 1] = 8;
  packet->bytes[DESTINATION + 1] = 9;
  *(queue->first ? &queue->last->next : &queue->first) = packet;
  queue->last = packet;
}

static void deliver_due(struct queue *queue, int device) {
  for (int64_t now = now_micros(); queue->first && queue->first->due_micros <= now;) {
    struct packet *packet = queue->first;
    queue->first = packet->next;
    if (write(device, packet->bytes, packet->size) < 0) perror("forward: write");
    free(packet);
  }
}

/* A packet waits half a tick to be read and half a tick to be written, on average. */
static void *carry_from(void *region) {
  int from = (int)(intptr_t)region;
  struct queue queues[MAX_REGIONS] = {0};
  unsigned short seed[3] = {from, getpid(), now_micros()};
  uint8_t bytes[1 << 16];
  for (;; usleep(TICK_MICROS)) {
    for (ssize_t size; (size = read(devices[from], bytes, sizeof bytes)) >= IP_HEADER_BYTES;) {
      int to = bytes[DESTINATION + 2];
      if (bytes[0] >> 4 == 4 && to < regions && erand48(seed) >= loss) {
        enqueue(&queues[to], bytes, size, now_micros() + delay_micros[from][to] - TICK_MICROS);
      }
    }
    for (int to = 0; to < regions; to++) deliver_due(&queues[to], devices[to]);
  }
  return NULL;
}

int main(int count, char **arguments) {
  regions = count > 2 ? atoi(arguments[2]) : 0;
  if (regions < 1 || regions > MAX_REGIONS || count != 3 + regions + regions * regions) {
    fputs("Usage: forward LOSS REGIONS DEVICE... ROUND_TRIP_MS...\n", stderr);
    return 2;
  }
  loss = atof(arguments[1]);
  for (int from = 0; from < regions; from++) {
    devices[from] = atoi(arguments[3 + from]);
    for (int to = 0; to < regions; to++) {
      delay_micros[from][to] = 500 * atoi(arguments[3 + regions + from * regions + to]);
    }
  }
  for (intptr_t from = 0; from < regions; from++) {
    pthread_t thread;
    if (pthread_create(&thread, NULL, carry_from, (void *)from)) abort();
  }
  pause();
}
