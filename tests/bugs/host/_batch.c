// batch FOLDER THREADS EACH: every thread stamps EACH events in one call, all at once, through one client.
// Prints how many were issued, and how many are in doubt.
#include <meshtime/meshtime.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>

static meshtime_client* client;
static pthread_barrier_t all_ready;
static size_t each;
static atomic_int issued, in_doubt;

static void* stamp_some(void* unused) {
  meshtime_event* events = calloc(each, sizeof *events);
  meshtime_stamp* stamps = calloc(each, sizeof *stamps);
  const char** labels = calloc(each, sizeof *labels);
  if (!events || !stamps || !labels) abort();
  for (size_t i = 0; i < each; i++) {
    meshtime_sha256(&i, sizeof i, events[i].digest);
    labels[i] = "geophone 4, north drive, level 3: trigger above the threshold";
  }
  pthread_barrier_wait(&all_ready);
  meshtime_stamp_labelled(client, events, labels, each, 120000000000LL, stamps);
  for (size_t i = 0; i < each; i++) {
    issued += stamps[i].result == MESHTIME_OK;
    in_doubt += stamps[i].result == MESHTIME_IN_DOUBT;
  }
  return unused;
}

int main(int count, char** words) {
  if (count != 4) return 2;
  client = meshtime_open(words[1]);
  const unsigned threads = (unsigned)atoi(words[2]);
  each = (size_t)atoi(words[3]);
  pthread_t others[threads];
  pthread_barrier_init(&all_ready, NULL, threads);
  for (unsigned i = 1; i < threads; i++) pthread_create(&others[i], NULL, stamp_some, NULL);
  stamp_some(NULL);
  for (unsigned i = 1; i < threads; i++) pthread_join(others[i], NULL);
  printf("%d %d\n", issued, in_doubt);
  return 0;
}
