#include "device/evidence/kept_bearing.h"

#include "common/base/codec.h"

namespace meshtime {
namespace {

// A number is written as its distance from a guess. Sums wrap, so any number comes back.
template <class Number>
constexpr std::uint64_t word(Number number) {
  return static_cast<std::uint64_t>(number);
}

struct Packer {
  Writer out;

  template <class Number>
  void number(const Number& value, std::uint64_t guess = 0) {
    out.zigzag(static_cast<std::int64_t>(word(value) - guess));
  }
  template <class T>
  const T* present(const std::optional<T>& value) {
    number(value.has_value());
    return value ? &*value : nullptr;
  }
  template <class T>
  void size(const std::vector<T>& items) {
    number(items.size());
  }
};

struct Unpacker {
  Reader in;

  template <class Number>
  void number(Number& value, std::uint64_t guess = 0) {
    const std::uint64_t coded = in.varint();
    value = static_cast<Number>(guess + ((coded >> 1U) ^ (0 - (coded & 1U))));
  }
  template <class T>
  T* present(std::optional<T>& value) {
    return in.byte() != 0 ? &value.emplace(T{}) : nullptr;
  }
  template <class T>
  void size(std::vector<T>& items) {
    std::size_t count = 0;
    number(count);
    items.resize(count);
  }
};

/// Goes through every field but the rules and the younger baselines, to write it or to read it.
template <class Coder, class AnyBearing>
void code(Coder& coder, AnyBearing& bearing) {
  // This stops compiling when a field is added.
  auto& [rules, freedom, own, at, bounds, baselines, ageing, shift, backed, vouchers, left_out, own_feed] =
      bearing;
  auto& [since, whole_until, younger, slip] = ageing;
  for (auto* field :
       {&freedom.slope_ppb, &freedom.shock_ppb, &freedom.wander_ppb_s, &at, &slip.ahead, &slip.behind})
    coder.number(*field);
  coder.number(since, word(at));
  coder.number(whole_until, word(at));
  if (auto* ruler = coder.present(own)) coder.number(*ruler);
  if (auto* span = coder.present(shift)) coder.number(*span);
  coder.number(backed.ns);
  if (auto* span = coder.present(own_feed)) coder.number(*span);
  Sample last{at};
  for (std::size_t r = 0; r < kMaxMembers; ++r) {
    std::uint64_t lead = 0;
    if (auto* ruler = coder.present(bounds[r])) {
      coder.number(ruler->earliest, word(at));
      coder.number(ruler->latest, word(ruler->earliest));
      lead = word(ruler->earliest) - word(at);
    }
    if (auto* baseline = coder.present(baselines[r])) {
      coder.number(baseline->x, word(last.x));
      coder.number(baseline->lag, word(last.lag));
      coder.number(baseline->y.earliest, word(baseline->x) + lead);
      coder.number(baseline->y.latest, word(baseline->y.earliest));
      last = *baseline;
    }
  }
  coder.size(vouchers);
  for (auto& [device, claim, link] : vouchers) {
    coder.number(device);
    coder.number(claim);
    coder.number(link);
  }
  coder.size(left_out);
  for (auto& [device, verdict] : left_out) {
    coder.number(device);
    coder.number(verdict);
  }
}

}  // namespace

KeptBearing::KeptBearing(std::shared_ptr<const Bearing> whole, std::shared_ptr<const MineRules> rules)
    : whole_(std::move(whole)), rules_(std::move(rules)), younger_(whole_->ageing.younger) {}

bool KeptBearing::pack() {
  constexpr std::size_t kUsualBytes = 256;
  if (whole_.use_count() > 1) return false;
  if (packed_.empty()) {
    Packer packer;
    packer.out.reserve(kUsualBytes);
    code(packer, *whole_);
    packed_.assign(packer.out.view().begin(), packer.out.view().end());
  }
  if (until_.ns <= whole_->ageing.whole_until) younger_.reset();
  whole_.reset();
  return true;
}

void KeptBearing::unpack() {
  Bearing bearing{.rules = *rules_, .ageing = {.younger = younger_}};
  Unpacker unpacker{Reader(packed_)};
  code(unpacker, bearing);
  // Were it asked about a later reading after all, it would do without a rate, which is safe.
  if (!younger_ && bearing.ageing.whole_until != Ageing{}.whole_until)
    bearing.ageing.younger = std::make_shared<const RulerBaselines>();
  whole_ = std::make_shared<const Bearing>(std::move(bearing));
}

}  // namespace meshtime
