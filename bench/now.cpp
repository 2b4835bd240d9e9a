// The cost of `meshtime_now` through the shared library, while the page is rewritten 100 times a second.
#include <meshtime/meshtime.h>

#include <thread>

#include "bench/per_call.h"
#include "common/base/error.h"
#include "host/ipc/page.h"
#include "host/os/test_folder.h"

namespace meshtime {
namespace {

Outlook outlook_at(Counter now) {
  const Corridor corridor{{now.ns - 100'000, -5'000}, {now.ns + 100'000, 5'000}, true};
  return {.base = now,
          .horizon = kSecond,
          .refuse_after = 10 * kSecond,
          .time_after = {now.ns, 17},
          .interval = corridor,
          .group_interval = corridor,
          .true_interval = corridor,
          .boot = 1,
          .status = Status::synchronized,
          .reason = Reason::none};
}

void run(const std::filesystem::path& folder) {
  const HostCounter counter = HostCounter::start();
  ipc::PageWriter page(folder, counter, outlook_at(counter.now()));
  const std::jthread daemon([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(std::chrono::milliseconds(10))) {
      page.publish(counter, outlook_at(counter.now()));
    }
  });
  meshtime_client* client = meshtime_open(folder.c_str());
  time_per_call("clock_gettime", 1, [] { return read_clock(CLOCK_MONOTONIC_RAW) > 0; });
  time_per_call("meshtime_capture", 1, [&] {
    meshtime_moment moment;
    return meshtime_capture(client, &moment) == MESHTIME_OK;
  });
  for (const int threads : {1, 2, 4}) {
    time_per_call("meshtime_now and interval", threads, [&] {
      const meshtime_answer answer = meshtime_now(client);
      meshtime_interval interval;
      return meshtime_mine_interval(&answer, &interval) == MESHTIME_SYNCHRONIZED;
    });
  }
  meshtime_close(client);
}

}  // namespace
}  // namespace meshtime

int main() try {
  const meshtime::TestFolder folder;
  meshtime::run(folder.path);
} catch (const std::exception& error) {
  (void)std::puts(error.what());
  return 1;
}
