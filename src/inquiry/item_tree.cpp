#include "inquiry/item_tree.h"

#include <bit>

#include "device/record/record.h"

namespace meshtime::inquiry {
namespace {

enum Step : std::uint8_t { end, fork };
constexpr unsigned kStamps = 1;
constexpr unsigned kOfDevice = 2;
constexpr unsigned kOfMine = 4;
constexpr int kDeepest = 48;

/// `kind` tells apart things that are in different formats.
Digest item_digest(char kind, ByteView bytes) {
  Writer out;
  out.reserve(bytes.size() + 1);
  out.byte(static_cast<std::uint8_t>(kind));
  out.raw(bytes);
  return sha256(out.view());
}

Summary join(const Summary& left, const Summary& right) {
  Writer both;
  write_summary(both, left);
  write_summary(both, right);
  return {
      item_digest('N', both.view()),
      {std::min(left.reach.earliest, right.reach.earliest), std::max(left.reach.latest, right.reach.latest)},
      left.stamps || right.stamps,
      left.of_device || right.of_device,
      left.of_mine || right.of_mine,
      left.always || right.always};
}

/// As in RFC 6962.
std::size_t left_size(std::size_t size) { return std::bit_floor(size - 1); }

struct Prover {
  const std::set<Digest>& held;
  const Selection& selection;
  DeviceId device;
  Bytes proof;

  /// Returns the branch's summary, and whether it must be shown.
  std::pair<Summary, bool> add(std::span<const Summary> items) {
    const std::size_t start = proof.size();
    Summary whole = items[0];
    bool shown = held.contains(whole.digest);
    if (items.size() > 1) {
      proof.push_back(fork);
      const auto [left, left_shown] = add(items.first(left_size(items.size())));
      const auto [right, right_shown] = add(items.subspan(left_size(items.size())));
      whole = join(left, right);
      shown = left_shown || right_shown || whole.needed(selection, device);
      if (shown) return {whole, true};
    }
    proof.resize(start);
    Writer out;
    out.byte(end);
    write_summary(out, whole);
    proof.insert(proof.end(), out.view().begin(), out.view().end());
    return {whole, shown};
  }
};

std::optional<Summary> read_branch(Reader& in, int depth, std::vector<Summary>& ends) {
  if (in.rest().empty() || depth > kDeepest) return std::nullopt;
  const std::uint8_t step = in.byte();
  if (step == end) return ends.emplace_back(read_summary(in));
  const auto left = step == fork ? read_branch(in, depth + 1, ends) : std::nullopt;
  const auto right = left ? read_branch(in, depth + 1, ends) : std::nullopt;
  return left && right ? std::optional(join(*left, *right)) : std::nullopt;
}

}  // namespace

bool Summary::needed(const Selection& selection, DeviceId device) const {
  const bool in_span =
      !selection.during || (reach.earliest <= reach.latest && reach.overlaps(*selection.during));
  return always || (in_span && (of_mine || ((stamps || of_device) && selection.has(device))));
}

Summary summary_of(const Entry& entry) {
  Summary summary{.digest = item_digest('E', encode_record(entry, 0)), .stamps = !entry.stamps.empty()};
  for (const Stamp& stamp : entry.stamps) {
    if (const auto reach = reach_of(stamp.answer)) summary.reach = summary.reach.hull(*reach);
  }
  summary.always = std::any_of(entry.notes.begin(), entry.notes.end(),
                               [](const Note& note) { return note.kind == NoteKind::accusation; });
  return summary;
}

Summary summary_of(const Receipt& receipt, Summary entry) {
  return {item_digest('R', encode_receipt(receipt)), entry.reach, entry.stamps};
}

Summary summary_of(const Row& row) {
  Writer both;
  both.sized(row.key);
  both.raw(row.value);
  return {item_digest('K', both.view())};
}

Digest statement_digest(std::string_view line) { return item_digest('F', bytes_of(line)); }

Summary root_of(std::span<const Summary> items) {
  if (items.size() <= 1) return items.empty() ? Summary{} : items[0];
  return join(root_of(items.first(left_size(items.size()))), root_of(items.subspan(left_size(items.size()))));
}

void write_summary(Writer& out, const Summary& summary) {
  out.raw(summary.digest);
  out.word(static_cast<std::uint64_t>(summary.reach.earliest.ns));
  out.word(static_cast<std::uint64_t>(summary.reach.latest.ns));
  out.varint((summary.stamps ? kStamps : 0U) | (summary.of_device ? kOfDevice : 0U) |
             (summary.of_mine ? kOfMine : 0U));
  out.varint(summary.always ? 1 : 0);
}

Summary read_summary(Reader& in) {
  Summary read{
      in.array<sizeof(Digest)>(),
      {{static_cast<Nanos>(in.word<std::uint64_t>())}, {static_cast<Nanos>(in.word<std::uint64_t>())}}};
  const std::uint64_t audience = in.varint(kStamps | kOfDevice | kOfMine);
  read.stamps = (audience & kStamps) != 0;
  read.of_device = (audience & kOfDevice) != 0;
  read.of_mine = (audience & kOfMine) != 0;
  read.always = in.varint(1) != 0;
  return read;
}

Bytes prove_items(std::span<const Summary> items, const std::set<Digest>& held, const Selection& selection,
                  DeviceId device) {
  Prover prover{held, selection, device};
  if (!items.empty()) prover.add(items);
  return std::move(prover.proof);
}

std::optional<ProvenItems> open_proof(ByteView proof) {
  Reader in(proof);
  std::vector<Summary> ends;
  const auto root = read_branch(in, 0, ends);
  if (!root || !in.done()) return std::nullopt;
  return ProvenItems{*root, std::move(ends)};
}

}  // namespace meshtime::inquiry
