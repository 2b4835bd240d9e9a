// bench_inquest RUN ARCHIVE PAIRS TRACES [THREADS [FROM_S UNTIL_S]]: holds an archive against the true times
// of the lab's run. Pairs by trails are drawn from that span, counted from the first stamp, or from the
// bursts.
#include "lab/inquest/inquest.h"

#include <fmt/core.h>

#include "host/os/workers.h"
#include "lab/check/tables.h"

int main(int argc, char** argv) try {
  using namespace meshtime;
  const std::vector<std::string> words(argv + 1, argv + argc);
  if (words.size() < 4)
    throw std::runtime_error("usage: bench_inquest RUN ARCHIVE PAIRS TRACES [THREADS [FROM_S UNTIL_S]]");
  const std::size_t threads = words.size() > 4 ? std::stoul(words[4]) : usable_cores();
  check::Outcome outcome;
  check::read_tables(words[0], outcome);
  const inquiry::Archive archive(words[1]);

  const lab::Recovered found = lab::recover_stamps(archive, outcome.stamps, threads);
  fmt::print("{} of {} issued stamps verify from the archive; {} miss true time\n", found.stamps.size(),
             found.issued, found.off_true_time);
  bool right = found.stamps.size() == found.issued && found.off_true_time == 0;
  for (const Nanos within : {Nanos{0}, 10 * kSecond, kSecond}) {
    const lab::PairTally pairs = lab::compare_pairs(found.stamps, std::stoul(words[2]),
                                                    within > 0 ? std::optional(within) : std::nullopt);
    fmt::print("{} pairs{}: {} ordered, {} wrong\n", pairs.pairs,
               within > 0 ? fmt::format(" within {} s", within / kSecond) : "", pairs.ordered, pairs.wrong);
    right = right && pairs.wrong == 0;
  }
  std::vector<lab::KnownStamp> blast = found.stamps;
  std::erase_if(blast, [](const lab::KnownStamp& stamp) { return !stamp.burst; });
  std::vector<lab::KnownStamp> chosen = found.stamps;
  std::erase_if(chosen, [&](const lab::KnownStamp& stamp) {
    const Nanos at = (stamp.true_ns - found.stamps.front().true_ns) / kSecond;
    const bool is_wanted =
        words.size() > 6 ? std::stol(words[5]) <= at && at < std::stol(words[6]) : stamp.burst;
    return !is_wanted || archive.roster()->entry(stamp.event.timing.device).value_or(RosterEntry{}).vehicle;
  });
  inquiry::PairBook book(archive);
  const lab::PairTally near = lab::compare_pairs(chosen, std::stoul(words[2]), kSecond / 10, &book);
  fmt::print("{} pairs of fixed devices within 0.1 s, by trails: {} wrong\n", near.pairs, near.wrong);
  for (const auto& [hops, widths] : near.linked)
    fmt::print("  {} at {} hops: p99 half-width {} ns\n", widths.size(), hops,
               widths[widths.size() * 99 / 100]);
  right = right && near.wrong == 0;
  const lab::TraceTally traces = lab::trace_stamps(archive, found.stamps, std::stoul(words[3]), threads);
  if (const std::vector<double>& ratios = traces.widening; !ratios.empty()) {
    fmt::print(
        "{} of {} trace in full, {} through witnesses, over up to {} devices; traced width over stated: p50 "
        "{:.2f}, p99 {:.2f}\n",
        traces.in_full, traces.drawn, traces.by_witnesses, traces.most_hops, ratios[ratios.size() / 2],
        ratios[ratios.size() * 99 / 100]);
  }
  for (const std::string& id : traces.failed) fmt::print("not traced: {}\n", id);
  const lab::TraceTally of_blast = lab::trace_stamps(archive, blast, std::stoul(words[3]), threads);
  fmt::print("{} of {} blast stamps trace in full\n", of_blast.in_full, of_blast.drawn);
  return right && traces.failed.empty() && of_blast.failed.empty() ? 0 : 1;
} catch (const std::exception& error) {
  (void)std::fprintf(stderr, "%s\n", error.what());
  return 2;
}
