#include "device/record/brief_receipts.h"

#include "device/record/bit_coder.h"

namespace meshtime {
namespace {

constexpr std::size_t kMaxRuns = 256;

/// Codes a holder's bounds in microseconds. It misses the stamp's by much the same on every scale.
class BoundsCoder {
 public:
  explicit BoundsCoder(BitCoder& coder) : coder_(coder) {}

  template <class T>
  void code(std::optional<Interval<T>>& said, const std::optional<Interval<T>>& stated, unsigned order,
            Nanos later = 0) {
    if (!coder_.flag(said.has_value())) return;
    const auto micros = [](const Interval<T>& bounds) {
      return Interval<Nanos>{bounds.earliest.ns / kMicrosecond, bounds.latest.ns / kMicrosecond};
    };
    if (stated) near_ = micros(*stated);
    const Interval<Nanos> found =
        code_micros(micros(said.value_or(Interval<T>{})), later / kMicrosecond, order);
    said = {{found.earliest * kMicrosecond}, {found.latest * kMicrosecond}};
  }

 private:
  Interval<Nanos> code_micros(Interval<Nanos> said, Nanos later, unsigned order) {
    said = {coder_.step(said.earliest, near_.earliest + miss_.earliest + later, order),
            coder_.step(said.latest, near_.latest + miss_.latest + later, order)};
    if (!coder_.require(-kMaxReceiptMicros <= said.earliest && said.earliest <= said.latest &&
                        said.latest <= kMaxReceiptMicros))
      return {};
    miss_ = {said.earliest - near_.earliest, said.latest - near_.latest};
    return said;
  }

  BitCoder& coder_;
  Interval<Nanos> near_;
  Interval<Nanos> miss_;
};

void code_testimony(BitCoder& coder, Receipt& receipt, const Entry& entry) {
  if (receipt.version == 1) {
    Writer out;
    write_witness(out, receipt);
    Bytes whole = out.take();
    coder.sized(whole, 4, kMaxWitnessBytes);
    Reader in(whole);
    if (coder.is_reading()) read_witness(in, receipt);
    coder.require(in.ok() && receipt.version == 1);
    return;
  }
  const Answer stated = entry.stamps.empty() ? Answer{} : entry.stamps[0].answer;
  ReadingBounds& reading = receipt.reading;
  receipt.era = coder.natural(receipt.era, 0, ~0U);
  receipt.gain_ppm = coder.step(receipt.gain_ppm, 0, entry.stamps.size() > 1 ? 5 : 0);
  coder.require(-kMaxGainPpm <= receipt.gain_ppm && receipt.gain_ppm <= kMaxGainPpm);
  if (coder.flag(reading.age.has_value())) {
    const Nanos age = coder.step(reading.age.value_or(0) / kMicrosecond, Nanos{1} << 17U, 18);
    if (coder.require(-kMaxReceiptMicros <= age && age <= kMaxReceiptMicros))
      reading.age = age * kMicrosecond;
  }
  BoundsCoder bounds(coder);
  bounds.code(reading.true_interval, stated.true_interval, 4);
  bounds.code(reading.group_interval, stated.group_interval, 4);
  bounds.code(reading.interval, stated.interval, 0);
  bounds.code(receipt.interval, stated.interval, 4, reading.age.value_or(0));
}

void code_proof(BitCoder& coder, Receipt& proof, const Digest& known) {
  proof.version = static_cast<std::uint8_t>(
      kReceiptVersion - coder.natural(kReceiptVersion - proof.version, 0, kReceiptVersion - 1));
  proof.holder = coder.natural(proof.holder, 9, kMaxDevices);
  coder.raw(proof.signature);
  if (proof.version != kReceiptVersion) return;
  if (coder.flag(proof.before != Digest{})) {
    if (coder.flag(proof.before == known)) {
      proof.before = known;
    } else {
      coder.raw(proof.before);
    }
  }
  proof.later.resize(coder.natural(proof.later.size(), 0, kMaxLaterTestimonies));
  for (Digest& testimony : proof.later) coder.raw(testimony);
}

}  // namespace

void ReceiptRuns::write_testimony(Writer& out, const Receipt& receipt, const Entry& entry) {
  auto run = std::ranges::find_if(runs_, [&](const Run& each) {
    return each.proof.version == kReceiptVersion && each.proof.holder == receipt.holder &&
           each.end == receipt.before && each.length + receipt.later.size() <= kMaxLaterTestimonies;
  });
  if (run == runs_.end()) run = runs_.insert(run, {receipt});
  run->proof.later = receipt.later;
  run->proof.signature = receipt.signature;
  run->end = chain_end(receipt);
  ++run->length;
  BitCoder coder;
  coder.natural(run - runs_.begin(), 1, kMaxRuns);
  Receipt written = receipt;
  code_testimony(coder, written, entry);
  out.raw(coder.take());
}

void ReceiptRuns::write_proofs(Writer& out, const Digest& known) const {
  BitCoder coder;
  coder.natural(runs_.size(), 2, kMaxRuns);
  for (Run run : runs_) code_proof(coder, run.proof, known);
  out.raw(coder.take());
}

void ReceiptRuns::read_proofs(Reader& in, const Digest& known) {
  BitCoder coder(in.rest());
  for (auto left = coder.natural(std::size_t{0}, 2, kMaxRuns); left > 0 && coder.ok(); --left) {
    Run& run = runs_.emplace_back();
    code_proof(coder, run.proof, known);
    run.end = run.proof.before;
  }
  coder.finish(in);
}

void ReceiptRuns::read_testimony(Reader& in, const Entry& entry, const Digest& hash) {
  BitCoder coder(in.rest());
  const auto place = coder.natural(std::size_t{0}, 1, kMaxRuns);
  if (place >= runs_.size()) return in.fail();
  Run& run = runs_[place];
  Receipt receipt{entry.log, entry.seq, hash, run.proof.holder};
  receipt.version = run.proof.version;
  code_testimony(coder, receipt, entry);
  coder.require(run.length++ + run.proof.later.size() <=
                (receipt.version == kReceiptVersion ? kMaxLaterTestimonies : 0));
  coder.finish(in);
  if (!in.ok()) return;
  receipt.signature = run.proof.signature;
  receipt.before = run.end;
  run.end = chain_end(receipt);
  read_.push_back(std::move(receipt));
  run_of_.push_back(place);
}

std::vector<Receipt> ReceiptRuns::take() {
  for (std::size_t i = read_.size(); i-- > 0;) {
    std::vector<Digest>& later = runs_[run_of_[i]].proof.later;
    read_[i].later = later;
    later.insert(later.begin(), testimony_digest(read_[i]));
  }
  return std::move(read_);
}

void write_short_receipt(Writer& out, const Receipt& receipt, const Entry& entry, const Digest& known) {
  ReceiptRuns runs;
  Writer testimony;
  runs.write_testimony(testimony, receipt, entry);
  runs.write_proofs(out, known);
  out.raw(testimony.view());
}

Receipt read_short_receipt(Reader& in, const Entry& entry, const Digest& hash, const Digest& known) {
  ReceiptRuns runs;
  runs.read_proofs(in, known);
  runs.read_testimony(in, entry, hash);
  Receipt receipt = in.ok() ? runs.take()[0] : Receipt{};
  if (!receipt.later.empty()) in.fail();
  return receipt;
}

}  // namespace meshtime
