// bench_intake ARCHIVE INTO [AT_ONCE]: offers each entry of ARCHIVE, alone with its receipts, to a gateway
// that keeps INTO. It takes the devices in turn, and AT_ONCE (default 200) wait at each commit.
#include <fmt/core.h>

#include <fstream>
#include <thread>

#include "device/record/archive_rows.h"
#include "host/gateway/kept_archive.h"

namespace meshtime {
namespace {

std::vector<ArchiveBatch> lone_entries(const inquiry::Archive& archive) {
  std::multimap<Seq, ArchiveBatch> by_turn;
  for (const DeviceId device : archive.devices()) {
    auto volume = archive.volume(device);
    for (const LogSpan& span : volume.logs()) {
      std::vector<Row>* rows = nullptr;
      const auto on_entry = [&](const Entry& entry) {
        rows = &by_turn.emplace(entry.seq - span.first, ArchiveBatch{.log = entry.log})->second.rows;
        const std::vector<Blob> blobs = blobs_of(entry, ed25519());
        rows->push_back({entry_key(entry.log, entry.seq), pack_entry(entry, blobs)});
        for (const Blob& blob : blobs)
          rows->push_back({blob_key(entry.log, entry.seq, blob.tag), *blob.bytes});
      };
      const auto on_receipt = [&](const Receipt& each) {
        if (rows != nullptr) rows->push_back({receipt_key(each), encode_receipt(each)});
      };
      volume.walk(span.log, {on_entry, on_receipt});
    }
  }
  std::vector<ArchiveBatch> all;
  all.reserve(by_turn.size());
  for (auto& [turn, batch] : by_turn) all.push_back(std::move(batch));
  return all;
}

double bytes_written() {
  std::ifstream counts("/proc/self/io");
  double count = 0;
  for (std::string name; counts >> name >> count && name != "wchar:";) {
  }
  return count;
}

}  // namespace
}  // namespace meshtime

int main(int argc, char** argv) try {
  using namespace meshtime;
  const std::vector<std::string> words(argv + 1, argv + argc);
  if (words.size() < 2) throw std::runtime_error("usage: bench_intake ARCHIVE INTO [AT_ONCE]");
  const inquiry::Archive source(words[0]);
  const std::vector<ArchiveBatch> all = lone_entries(source);
  const std::ptrdiff_t at_once = words.size() > 2 ? std::stol(words[2]) : 200;
  const HostTime began = host_now();
  KeptArchive kept(words[1], source.roster(), 0, inquiry::taken_now("gateway", "device 0"));
  const HostTime opened = host_now();
  std::jthread upkeep([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(std::chrono::seconds(1))) kept.keep_up([] {});
  });
  Nanos longest = 0;
  for (auto next = all.begin(); next != all.end();) {
    const auto first = std::exchange(next, next + std::min(at_once, all.end() - next));
    const HostTime before = host_now();
    kept.take({first, next}, source.roster());
    longest = std::max(longest, host_now() - before);
  }
  const Nanos took = host_now() - opened;
  upkeep = {};
  kept.archive().close();
  const auto count = static_cast<double>(all.size());
  fmt::print(
      "{} entries, {:.0f} a second, {:.0f} bytes written for each; start {} ms, longest commit {} ms\n",
      count, count * kSecond / static_cast<double>(took), bytes_written() / count,
      (opened - began) / kMillisecond, longest / kMillisecond);
  return 0;
} catch (const std::exception& error) {
  (void)std::fprintf(stderr, "%s\n", error.what());
  return 2;
}
