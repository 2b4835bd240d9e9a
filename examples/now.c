#include <meshtime/meshtime.h>
#include <stdio.h>

int main(int argc, char** argv) {
  meshtime_answer now = meshtime_now(meshtime_open(argc > 1 ? argv[1] : NULL));
  meshtime_interval in;
  char utc[2][MESHTIME_UTC_SIZE];
  if (!meshtime_mine_interval(&now, &in)) return printf("unsynchronized: %s\n", meshtime_reason(&now)), 1;
  printf("%s .. %s\n", meshtime_format_utc(in.earliest_ns, utc[0]),
         meshtime_format_utc(in.latest_ns, utc[1]));
}
