#include <meshtime/meshtime.h>
#include <stdio.h>

int main(int argc, char** argv) {
  meshtime_answer now = meshtime_now(meshtime_open(argc > 1 ? argv[1] : NULL));
  meshtime_interval in;
  char text[2][MESHTIME_UTC_SIZE];
  if (!meshtime_mine_interval(&now, &in)) return printf("unsynchronized: %s\n", meshtime_reason(&now)), 1;
  int utc = meshtime_anchored(&now);
  int shown = utc ? 30 : 29; /* Only then may it keep its Z. */
  printf("%.*s .. %.*s%s\n", shown, meshtime_format_utc(in.earliest_ns, text[0]), shown,
         meshtime_format_utc(in.latest_ns, text[1]), utc ? "" : " (not UTC)");
}
