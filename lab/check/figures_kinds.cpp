// The figures of vehicles beside those of fixed devices.
#include <algorithm>

#include "lab/check/figures.h"
#include "lab/check/promises.h"

namespace meshtime::check {
namespace {

class Mean {
 public:
  void add(double value) {
    sum_ += value;
    count_ += 1;
  }
  void count(bool holds) { add(holds ? 1 : 0); }
  [[nodiscard]] double value() const { return ratio(sum_, count_); }

 private:
  double sum_ = 0;
  double count_ = 0;
};

void add_kind(const Index& index, bool vehicles, const std::string& kind, Figures& figures) {
  const auto is_of_kind = [&](Device device) { return index.setup().sites.at(device).vehicle == vehicles; };
  std::vector<double> widths;
  Mean tight;
  for (const AnswerRow& row : index.outcome().answers) {
    if (!counts(index, row.seen) || !is_of_kind(row.seen.device)) continue;
    widths.push_back(half_width_us(row.seen.answer.interval));
    tight.count(is_tight(row.seen.answer));
  }
  std::vector<double> waits;
  Mean tight_stamps;
  Mean issued;
  Mean clear;
  for (const StampRow& stamp : index.outcome().stamps) {
    if (!counts(index, stamp.seen) || !is_of_kind(stamp.seen.device)) continue;
    if (!stamp.burst) waits.push_back(wait_ms(stamp));
    tight_stamps.count(stamp.issued_ns && is_tight(stamp.seen.answer));
    issued.count(stamp.issued_ns.has_value());
    const Nanos due = stamp.issued_ns.value_or(stamp.seen.true_ns) + kClearAfter;
    if (due <= index.end_ns()) clear.count(stamp.clear_ns && *stamp.clear_ns <= due);
  }
  Mean current;
  for (const PowerRow& row : index.outcome().power) {
    if (is_of_kind(row.device)) current.add(row.current_ma());
  }
  figures[kind + "_half_width_p99_us"] = percentile(widths, 0.99);
  figures[kind + "_tight_share"] = tight.value();
  figures[kind + "_stamps_tight_share"] = tight_stamps.value();
  figures[kind + "_stamp_wait_p99_ms"] = percentile(waits, 0.99);
  figures[kind + "_issued_share"] = issued.value();
  figures[kind + "_clear_in_60s_share"] = clear.value();
  figures[kind + "_current_mean_ma"] = current.value();
}

}  // namespace

void add_kinds(const Index& index, Figures& figures) {
  if (std::ranges::none_of(index.setup().sites, &Site::vehicle)) return;
  add_kind(index, false, "fixed", figures);
  add_kind(index, true, "vehicle", figures);
}

}  // namespace meshtime::check
