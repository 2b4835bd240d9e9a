#include "device/record/brief_receipts.h"

namespace meshtime {
namespace {

template <class T>
std::optional<Interval<Nanos>> in_micros(const std::optional<Interval<T>>& bounds) {
  if (!bounds) return std::nullopt;
  return Interval<Nanos>{bounds->earliest.ns / kMicrosecond, bounds->latest.ns / kMicrosecond};
}

bool is_in_range(Interval<Nanos> bounds) {
  return -kMaxReceiptMicros <= bounds.earliest && bounds.earliest <= bounds.latest &&
         bounds.latest <= kMaxReceiptMicros;
}

/// Codes a holder's bounds, in microseconds. Returns how far they lay from `near`, or else `guess`.
template <class T>
Interval<Nanos> code_bounds(BitCoder& coder, std::optional<Interval<T>>& said,
                            std::optional<Interval<Nanos>> near, Interval<Nanos> guess, Odds& as_stated,
                            Scale& scale) {
  if (coder.flag(said.has_value() == near.has_value(), as_stated) != near.has_value()) return guess;
  const Interval<Nanos> given = in_micros(said).value_or(Interval<Nanos>{});
  const Nanos earliest =
      coder.step(given.earliest, near.value_or(Interval<Nanos>{}).earliest + guess.earliest, scale);
  const Nanos latest = coder.step(given.latest, near ? near->latest + guess.latest : earliest, scale);
  if (!coder.require(is_in_range({earliest, latest}))) return guess;
  said = {{earliest * kMicrosecond}, {latest * kMicrosecond}};
  return near ? Interval<Nanos>{earliest - near->earliest, latest - near->latest} : guess;
}

}  // namespace

void ReceiptCoder::code_testimony(BitCoder& coder, Receipt& receipt, const Entry& entry, Run& run) {
  const Answer stated = entry.stamps.empty() ? Answer{} : entry.stamps[0].answer;
  ReadingBounds& reading = receipt.reading;
  receipt.era = era_ = static_cast<std::uint32_t>(coder.count(receipt.era, era_, eras_, ~0U));
  if (entry.stamps.size() > 1 || coder.flag(receipt.gain_ppm != 0, Odds{1}))
    receipt.gain_ppm = gain_ppm_ = coder.step(receipt.gain_ppm, gain_ppm_, gains_);
  if (!coder.require(-kMaxGainPpm <= gain_ppm_ && gain_ppm_ <= kMaxGainPpm)) return;

  const auto code_scale = [&](auto& said, const auto& near, Miss guess, std::size_t scale) {
    return code_bounds(coder, said, in_micros(near), guess, is_as_stated_.at(scale), edges_.at(scale));
  };
  code_scale(reading.true_interval, stated.true_interval, {}, 0);
  const Miss group = code_scale(reading.group_interval, stated.group_interval, {}, 1);
  const Miss mesh =
      code_scale(reading.interval, stated.interval,
                 {group.earliest + run.beyond_group.earliest, group.latest + run.beyond_group.latest}, 2);
  const auto beyond = [](Nanos miss) { return std::clamp(miss, -kMaxReceiptMicros, kMaxReceiptMicros); };
  run.beyond_group = {beyond(mesh.earliest - group.earliest), beyond(mesh.latest - group.latest)};

  Nanos later = 0;
  if (coder.flag(reading.age.has_value(), has_age_)) {
    later = age_ = coder.step(reading.age.value_or(0) / kMicrosecond, age_, ages_);
    if (!coder.require(is_in_range({later, later}))) return;
    reading.age = later * kMicrosecond;
  }
  code_scale(receipt.interval, reading.interval ? reading.interval : stated.interval, {later, later}, 3);
}

std::size_t ReceiptCoder::code_run(BitCoder& coder, const Receipt& receipt, std::size_t guess) {
  const auto is_extended = [&](const Run& run) {
    return run.proof.version == kReceiptVersion && receipt.version == kReceiptVersion &&
           run.proof.holder == receipt.holder && run.end == receipt.before;
  };
  const auto found = std::find_if(runs_.rbegin(), runs_.rend(), is_extended);
  Run run{receipt};
  if (!runs_.empty() && coder.flag(found != runs_.rend(), extends_)) {
    const std::size_t place =
        coder.count(static_cast<std::size_t>(runs_.rend() - found) - 1, guess, places_, runs_.size() - 1);
    coder.require(runs_[place].proof.version == kReceiptVersion);
    if (!coder.flag(runs_[place].length + receipt.later.size() > kMaxLaterTestimonies, Odds{4})) return place;
    run = runs_[place];
    run.proof.before = run.end;
  } else {
    Receipt& proof = run.proof;
    proof.version =
        coder.flag(proof.version == kReceiptVersion, Odds{252}) ? kReceiptVersion : kReceiptVersion - 1;
    proof.holder = coder.natural(proof.holder, 9, kMaxDevices);
    if (proof.version == kReceiptVersion && coder.flag(proof.before != Digest{})) {
      coder.flag(proof.before == known_) ? void(proof.before = known_) : coder.raw(proof.before);
    }
  }
  runs_.push_back({run.proof, run.proof.before, 0, run.beyond_group});
  return runs_.size() - 1;
}

std::size_t ReceiptCoder::code(BitCoder& coder, std::span<const Receipt> receipts, const Entry& entry,
                               const Digest& hash) {
  const std::size_t usual = count_;
  count_ = coder.count(receipts.size(), count_, counts_, kMaxReceiptsSent);
  const std::size_t first = coded_.size();
  for (std::size_t i = 0; i < count_ && coder.ok(); ++i) {
    const Receipt given = coder.is_reading() ? Receipt{} : receipts[i];
    const std::size_t place =
        code_run(coder, given, i < usual && first >= usual ? coded_[first - usual + i].second : 0);
    Run& run = runs_[place];
    Receipt receipt = coder.is_reading() ? Receipt{entry.log, entry.seq, hash} : given;
    receipt.holder = run.proof.holder;
    receipt.version = run.proof.version;
    receipt.before = run.end;
    code_testimony(coder, receipt, entry, run);
    coder.require(coder.is_reading() || (receipt == given && given.hash == hash));
    run.proof.later = given.later;
    run.proof.signature = given.signature;
    run.end = chain_end(receipt);
    ++run.length;
    coded_.emplace_back(std::move(receipt), place);
  }
  return count_;
}

std::vector<Receipt> ReceiptCoder::finish(BitCoder& coder) {
  for (Run& run : runs_) {
    coder.raw(run.proof.signature);
    const std::size_t most = run.proof.version == kReceiptVersion ? kMaxLaterTestimonies + 1 : 1;
    run.proof.later.resize(coder.natural(run.proof.later.size(), 0, kMaxLaterTestimonies));
    if (!coder.require(run.length + run.proof.later.size() <= most)) return {};
    for (Digest& testimony : run.proof.later) coder.raw(testimony);
  }
  std::vector<Receipt> receipts(coder.is_reading() ? coded_.size() : 0);
  for (std::size_t i = receipts.size(); i-- > 0;) {
    Receipt& proof = runs_[coded_[i].second].proof;
    receipts[i] = std::move(coded_[i].first);
    receipts[i].signature = proof.signature;
    receipts[i].later = proof.later;
    proof.later.insert(proof.later.begin(), testimony_digest(receipts[i]));
  }
  return receipts;
}

void write_short_receipt(Writer& out, const Receipt& receipt, const Entry& entry, const Digest& known) {
  BitCoder coder;
  ReceiptCoder receipts(known);
  receipts.code(coder, {&receipt, 1}, entry, receipt.hash);
  receipts.finish(coder);
  // Its length tells the two forms apart.
  const Bytes bytes = coder.ok() ? coder.take() : encode_receipt(receipt);
  out.varint(2 * bytes.size() + (coder.ok() ? 0 : 1));
  out.raw(bytes);
}

Receipt read_short_receipt(Reader& in, const Entry& entry, const Digest& hash, const Digest& known) {
  const std::size_t head = in.varint(2 * in.rest().size());
  const ByteView bytes = in.raw(head / 2);
  std::optional<Receipt> receipt;
  if (head % 2 != 0) {
    receipt = decode_receipt(bytes);
  } else {
    BitCoder coder(bytes);
    ReceiptCoder receipts(known);
    receipts.code(coder, {}, entry, hash);
    if (const auto read = receipts.finish(coder); coder.done() && read.size() == 1) receipt = read[0];
  }
  if (!receipt || !receipt->later.empty() || !receipt->is_for(entry.log, entry.seq, hash)) in.fail();
  return receipt.value_or(Receipt{});
}

}  // namespace meshtime
