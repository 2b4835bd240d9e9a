#include "lab/inquest/inquest.h"

#include <mutex>
#include <unordered_map>

#include "common/base/random.h"
#include "host/os/workers.h"
#include "inquiry/trace/trace.h"

namespace meshtime::lab {

using namespace inquiry;

Recovered recover_stamps(const Archive& archive, const std::deque<check::StampRow>& rows,
                         std::size_t threads) {
  std::unordered_map<std::string, const check::StampRow*> issued;
  for (const check::StampRow& row : rows) {
    if (row.issued_ns && !row.seen.faulty) issued.emplace(row.id, &row);
  }
  Recovered found{.issued = issued.size()};
  for (Event& event : select_events(archive, {.threads = threads}).verified) {
    const auto row = issued.extract(to_string(event.id));
    if (!row) continue;
    const check::Observation& seen = row.mapped()->seen;
    const Answer& answer = event.timing.answer;
    if (answer.counter != seen.answer.counter || answer.time != seen.answer.time) continue;
    if (!event.reconciled && answer.interval != seen.answer.interval) continue;
    if (answer.true_interval && !answer.true_interval->contains({seen.true_ns})) ++found.off_true_time;
    found.stamps.push_back({std::move(event), seen.true_ns, seen.component, row.mapped()->burst});
  }
  std::sort(found.stamps.begin(), found.stamps.end(), [](const KnownStamp& a, const KnownStamp& b) {
    return std::tie(a.true_ns, a.event.id) < std::tie(b.true_ns, b.event.id);
  });
  return found;
}

PairTally compare_pairs(const std::vector<KnownStamp>& stamps, std::size_t pairs, std::optional<Nanos> within,
                        PairBook* book) {
  PairTally tally;
  Random random(1);
  const auto from = [&](Nanos instant) {
    return std::partition_point(stamps.begin(), stamps.end(),
                                [&](const KnownStamp& each) { return each.true_ns < instant; });
  };
  for (std::size_t tries = 0; !stamps.empty() && tally.pairs < pairs && tries < 100 * pairs; ++tries) {
    const KnownStamp& first = *(stamps.begin() + random.below(std::ssize(stamps)));
    const auto begin = within ? from(first.true_ns - *within) : stamps.begin();
    const auto end = within ? from(first.true_ns + *within + 1) : stamps.end();
    const KnownStamp& second = *(begin + random.below(end - begin));
    if (&first == &second) continue;
    const Comparison found = book != nullptr ? book->compare(first.event.timing, second.event.timing)
                                             : compare(first.event.timing, second.event.timing);
    if (found.gap && found.tied && found.tied->hops > 0)
      tally.linked[found.tied->hops].push_back(found.gap->half_width());
    const Nanos gap = second.true_ns - first.true_ns;
    const bool misordered =
        (found.order == Order::before && gap <= 0) || (found.order == Order::after && gap >= 0);
    ++tally.pairs;
    if (found.order != Order::cannot_tell) ++tally.ordered;
    if (misordered || found.conflict || (found.gap && !found.gap->contains(gap))) ++tally.wrong;
  }
  for (auto& [hops, widths] : tally.linked) std::ranges::sort(widths);
  return tally;
}

TraceTally trace_stamps(const Archive& archive, const std::vector<KnownStamp>& stamps, std::size_t count,
                        std::size_t threads) {
  std::vector<const KnownStamp*> drawn;
  for (const KnownStamp& stamp : stamps) {
    if (stamp.event.timing.answer.time) drawn.push_back(&stamp);
  }
  Random random(1);
  for (std::size_t left = drawn.size(); left > count; --left) {
    drawn[static_cast<std::size_t>(random.below(std::ssize(drawn)))] = drawn.back();
    drawn.pop_back();
  }
  std::sort(drawn.begin(), drawn.end());

  TraceTally tally{.drawn = drawn.size()};
  std::mutex mutex;
  const Judge judge(archive, threads);
  run_jobs(threads, threads, [&](std::size_t share) {
    Tracer tracer(judge);
    for (std::size_t each = drawn.size() * share / threads; each < drawn.size() * (share + 1) / threads;
         ++each) {
      const StampId& id = drawn[each]->event.id;
      const std::vector<Strand> strands = tracer.trace(decode_record(archive.record(id)));
      const std::lock_guard lock(mutex);
      const TraceVerdict verdict = verdict_of(strands);
      if (verdict == TraceVerdict::traced) {
        ++tally.in_full;
      } else {
        tally.failed.push_back(to_string(id) + ": " + std::string(name(verdict)));
      }
      if (std::any_of(strands.begin(), strands.end(),
                      [](const Strand& strand) { return strand.by_witnesses(); }))
        ++tally.by_witnesses;
      for (const Strand& strand : strands) {
        tally.most_hops = std::max(tally.most_hops, strand.hops.size());
        if (strand.required && strand.traced)
          tally.widening.push_back(static_cast<double>(strand.traced->width()) /
                                   static_cast<double>(std::max<Nanos>(1, strand.stated.width())));
      }
    }
  });
  std::sort(tally.widening.begin(), tally.widening.end());
  return tally;
}

}  // namespace meshtime::lab
