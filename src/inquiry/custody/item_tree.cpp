#include "inquiry/custody/item_tree.h"

#include <bit>

#include "device/evidence/trail.h"
#include "device/record/record.h"
#include "inquiry/pairs/logged_links.h"

namespace meshtime::inquiry {
namespace {

enum Step : std::uint8_t { end, fork };
constexpr unsigned kStamps = 1;
constexpr unsigned kOfDevice = 2;
constexpr unsigned kOfMine = 4;
constexpr int kDeepest = 48;
/// The trails that a trace may want lie this close to a stamp.
constexpr Nanos kTrailMargin = 3 * kTrailGap;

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
  both.reserve(2 * sizeof(Summary));
  both.byte('N');
  write_summary(both, left);
  write_summary(both, right);
  return {
      sha256(both.view()),
      {std::min(left.reach.earliest, right.reach.earliest), std::max(left.reach.latest, right.reach.latest)},
      left.stamps || right.stamps,
      left.of_device || right.of_device,
      left.of_mine || right.of_mine,
      left.always || right.always};
}

/// As in RFC 6962.
std::size_t left_size(std::size_t size) { return std::bit_floor(size - 1); }

Summary of_stamps(const Entry& entry) {
  Summary summary{.stamps = !entry.stamps.empty()};
  for (const Stamp& stamp : entry.stamps) {
    if (const auto reach = reach_of(stamp.answer)) summary.reach = summary.reach.hull(*reach);
  }
  summary.always = std::ranges::count(entry.notes, NoteKind::accusation, &Note::kind) > 0;
  return summary;
}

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
  Summary summary = of_stamps(entry);
  summary.digest = item_digest('E', encode_record(entry, 0));
  return summary;
}

Summary undigested_summary_of(const Entry& entry) {
  Summary summary = of_stamps(entry);
  if (entry.log.stream == Stream::stamps) return summary;
  summary.of_mine = true;
  for (const Interval<Nanos> span : trailed_spans(entry))
    summary.reach = summary.reach.hull({{span.earliest - kTrailMargin}, {span.latest + kTrailMargin}});
  if (const auto when = stated_span(entry))
    summary.reach = summary.reach.hull({when->earliest - kTrailMargin, when->latest + kTrailMargin});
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

Branch cut_off(const Summary& summary) {
  Writer out;
  out.byte(end);
  write_summary(out, summary);
  return {summary, out.take()};
}

Branch join_branches(const Branch& left, const Branch& right, const Selection& selection, DeviceId device) {
  const Summary whole = join(left.summary, right.summary);
  if (!left.shown && !right.shown && !whole.needed(selection, device)) return cut_off(whole);
  Writer out;
  out.byte(fork);
  out.raw(left.proof);
  out.raw(right.proof);
  return {whole, out.take(), true};
}

Branch join_branches(std::span<const Branch> branches, const Selection& selection, DeviceId device) {
  if (branches.size() <= 1) return branches.empty() ? Branch() : branches[0];
  const std::size_t left = left_size(branches.size());
  return join_branches(join_branches(branches.first(left), selection, device),
                       join_branches(branches.subspan(left), selection, device), selection, device);
}

Branch prove_items(std::span<const Summary> items, const std::set<Digest>& held, const Selection& selection,
                   DeviceId device) {
  if (items.size() <= 1) {
    Branch leaf = items.empty() ? Branch() : cut_off(items[0]);
    leaf.shown = held.contains(leaf.summary.digest);
    return leaf;
  }
  const std::size_t left = left_size(items.size());
  return join_branches(prove_items(items.first(left), held, selection, device),
                       prove_items(items.subspan(left), held, selection, device), selection, device);
}

std::optional<ProvenItems> open_proof(ByteView proof) {
  Reader in(proof);
  std::vector<Summary> ends;
  const auto root = read_branch(in, 0, ends);
  if (!root || !in.done()) return std::nullopt;
  return ProvenItems{*root, std::move(ends)};
}

}  // namespace meshtime::inquiry
