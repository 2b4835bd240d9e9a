// The C library's half of clients.py: the calls that need a running daemon, whose folder is the argument.
#include <algorithm>
#include <cstdio>
#include <meshtime/meshtime.hpp>

namespace {

template <class Call>
void report(const char* name, std::size_t rounds, const Call& call) {
  std::vector<double> spans;
  while (spans.size() < rounds) {
    const auto start = std::chrono::steady_clock::now();
    (void)call();
    spans.push_back(
        std::chrono::duration<double, std::micro>(std::chrono::steady_clock::now() - start).count());
  }
  std::sort(spans.begin(), spans.end());
  std::printf("%-28s %10.2f us\n", name, spans[rounds / 2]);
}

}  // namespace

int main(int argc, char** argv) try {
  const meshtime::Client client(argc > 1 ? argv[1] : nullptr);
  const meshtime::Event event{meshtime::sha256("event")};
  const std::string id = client.stamp(event).id;
  report("c stamp", 101, [&] { return client.stamp(event); });
  report("c stamp 1000", 11, [&] { return client.stamp_all(std::vector(1000, event)); });
  report("c get", 101, [&] { return client.get(id); });
} catch (const std::exception& error) {
  (void)std::puts(error.what());
  return 1;
}
