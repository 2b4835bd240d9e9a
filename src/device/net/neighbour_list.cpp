#include "device/net/neighbour_list.h"

namespace meshtime::net {
namespace {

constexpr std::uint8_t kAsksForLists = 1;
/// They fit the later fields of a packet.
constexpr std::size_t kMostLeftOut = 10;
constexpr Nanos kOldestOpening = 86'400 * kSecond;

Bytes covered(BootId boot, ByteView list) {
  Writer out;
  out.raw(bytes_of("meshtime neighbours"));
  out.word(boot);
  out.raw(list);
  return out.take();
}

}  // namespace

SignedList SignedList::of(const NeighbourList& list, const Context& signer) {
  Writer out;
  write_devices(out, list.hears);
  out.varint(list.lacked);
  if (list.edition == 0) return {signer.self(), signer.boot(), out.take()};
  out.varint(list.edition);
  if (list.doubt > 0 || list.unsurveyed) out.byte(static_cast<std::uint8_t>(list.doubt));
  if (const auto& more = list.unsurveyed) {
    out.byte(static_cast<std::uint8_t>(2 * more->opening_hops + (more->is_partial ? 1 : 0)));
    if (more->opening_hops > 0) out.natural(std::min(more->opening_age, kOldestOpening) / kSecond);
    write_devices(out, more->lost);
  }
  out.raw(signer.sign(covered(signer.boot(), out.view())));
  return {signer.self(), signer.boot(), out.take()};
}

std::optional<NeighbourList> SignedList::read() const {
  Reader in(bytes);
  NeighbourList list{read_devices(in, kMaxListed), in.varint()};
  if (in.done()) return list;
  const auto says_more = [&] { return in.rest().size() > sizeof(Signature); };
  list.edition = in.varint();
  if (says_more()) list.doubt = in.byte();
  if (says_more()) {
    const std::uint8_t flags = in.byte();
    auto& more = list.unsurveyed.emplace(flags % 2 != 0, Path(), static_cast<std::uint8_t>(flags / 2));
    if (more.opening_hops > 0) more.opening_age = in.natural(kOldestOpening / kSecond) * kSecond;
    more.lost = read_devices(in, kMaxLost);
  }
  // A later version may say more before its signature.
  return in.ok() && in.rest().size() >= sizeof(Signature) ? std::optional(list) : std::nullopt;
}

bool SignedList::is_signed(const Roster& roster) const {
  Reader in(bytes);
  const ByteView said = in.raw(bytes.size() - std::min(bytes.size(), sizeof(Signature)));
  const Signature signature = in.array<sizeof(Signature)>();
  return in.done() && device < roster.size() && roster.verify(device, covered(boot, said), signature);
}

Bytes ask_for_lists(const Path& but_for) {
  Writer out;
  out.byte(kAsksForLists);
  for (std::size_t i = 0; i < but_for.size() && i < kMostLeftOut; ++i) out.varint(but_for[i]);
  return out.take();
}

std::optional<Path> read_ask_for_lists(ByteView later) {
  Reader in(later);
  if (in.byte() != kAsksForLists) return std::nullopt;
  Path but_for;
  while (in.ok() && !in.rest().empty()) but_for.push_back(read_device(in));
  return in.ok() ? std::optional(but_for) : std::nullopt;
}

void write_signed_list(Writer& out, const SignedList& list) {
  out.varint(list.device);
  out.word(list.boot);
  out.sized(list.bytes);
}

std::vector<SignedList> read_signed_lists(ByteView bytes) {
  std::vector<SignedList> lists;
  for (Reader in(bytes); !in.rest().empty() && lists.size() <= kMaxListed + kMaxLost;) {
    const DeviceId device = read_device(in);
    const auto boot = in.word<BootId>();
    const ByteView list = in.sized();
    if (!in.ok()) break;
    lists.push_back({device, boot, {list.begin(), list.end()}});
  }
  return lists;
}

}  // namespace meshtime::net
