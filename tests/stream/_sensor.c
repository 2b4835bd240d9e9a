/* Stamps its input as a reading, or as an alarm whose delivery it awaits, and prints what it was told.
 * Usage: sensor DEVICE LABEL [urgent] */
#include <meshtime/meshtime.h>
#include <stdio.h>
#include <string.h>

static const int64_t kTimeout = 120000000000;

static bool sense(meshtime_client* device, const meshtime_details* details) {
  const meshtime_event event = {.retry_key = details->label};
  meshtime_stamp stamp;
  size_t size = 0;
  bool done = meshtime_stamp_detailed(device, &event, details, 1, kTimeout, &stamp) == MESHTIME_OK;
  const uint8_t* carried = done ? meshtime_data(&stamp, &size) : NULL;
  done = carried && size == details->data_size && memcmp(carried, details->data, size) == 0 &&
         (!details->urgent || meshtime_wait_delivered(device, stamp.id, kTimeout) == MESHTIME_OK);
  if (done) printf("{\"id\": \"%s\", \"urgent\": %d}\n", stamp.id, meshtime_is_urgent(&stamp));
  fputs(stamp.error, stderr);
  meshtime_release(&stamp, 1);
  return done;
}

int main(int count, char** words) {
  if (count < 3) return 2;
  char reading[MESHTIME_MAX_DATA];
  const meshtime_details details = {.label = words[2],
                                    .data = reading,
                                    .data_size = fread(reading, 1, sizeof reading, stdin),
                                    .urgent = count > 3};
  meshtime_client* device = meshtime_open(words[1]);
  const bool done = sense(device, &details);
  meshtime_close(device);
  return !done;
}
