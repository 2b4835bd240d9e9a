// bench_instruments DEVICE: nanoseconds for each call on timestamps, samples and deadlines, through C.
#include <cstdio>
#include <ctime>
#include <meshtime/meshtime.hpp>

namespace {

constexpr std::int64_t kSecond = 1'000'000'000;

std::int64_t read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * kSecond + time.tv_nsec;
}

template <class Call>
void measure(const char* what, std::int64_t count, Call call) {
  const std::int64_t began = read_clock(CLOCK_MONOTONIC);
  for (std::int64_t i = 0; i < count; ++i) call(i);
  std::printf("%-28s %8lld ns\n", what,
              static_cast<long long>((read_clock(CLOCK_MONOTONIC) - began) / count));
}

}  // namespace

int main(int argc, char** argv) try {
  const meshtime::Client device(argc > 1 ? argv[1] : nullptr);
  const auto span_now = [&](clockid_t clock) { return device.span_of(clock, read_clock(clock), {}); };
  measure("span_of, raw", 100'000, [&](auto) { span_now(CLOCK_MONOTONIC_RAW); });
  measure("span_of, realtime", 100'000, [&](auto) { span_now(CLOCK_REALTIME); });
  const std::int64_t target = device.now().time_ns().value() + 30 * kSecond;
  measure("counter_at", 100'000, [&](auto) { (void)device.counter_at(target); });
  for (const std::int64_t ties : {10, 100'000}) {
    // Its samples are the nanoseconds of the raw clock.
    meshtime::SampleClock clock(device, 1e9, 100);
    const std::int64_t first = device.capture().counter_ns;
    std::printf("with %lld ties:\n", static_cast<long long>(ties));
    measure("tie", ties, [&](auto) {
      const meshtime::Moment now = device.capture();
      clock.tie(now.counter_ns, {now, now});
    });
    const std::int64_t samples = device.capture().counter_ns - first;
    measure("answer", 1'000'000,
            [&](std::int64_t i) { (void)clock.answer(first + i * 104'729'023 % samples); });
  }
  return 0;
} catch (const std::exception& error) {
  (void)std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
