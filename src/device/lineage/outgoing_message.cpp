#include "device/lineage/outgoing_message.h"

#include <algorithm>
#include <utility>

namespace meshtime {
namespace {

/// A round that gets less than this across counts as a stall.
constexpr std::size_t kLeastProgress = 16;

}  // namespace

void OutgoingMessage::extend(ByteView more) {
  if (size() + more.size() > kMaxTransferBytes) return;
  bytes_.insert(bytes_.end(), more.begin(), more.end());
  for (Peer& peer : peers_) peer.lacked += more.size();
}

OutgoingMessage::Peer& OutgoingMessage::peer_of(DeviceId device) {
  for (Peer& peer : peers_) {
    if (peer.device == device) return peer;
  }
  return peers_.emplace_back(Peer{{device}, {}, size()});
}

Progress OutgoingMessage::progress(DeviceId device) const {
  for (const Progress& peer : peers_) {
    if (peer.device == device) return peer;
  }
  return {device};
}

bool OutgoingMessage::any_answered() const {
  return std::any_of(peers_.begin(), peers_.end(), [](const Peer& peer) { return peer.answered; });
}

bool OutgoingMessage::any_lacking() const {
  return std::any_of(peers_.begin(), peers_.end(), [](const Peer& peer) { return peer.lacking; });
}

std::vector<DeviceId> OutgoingMessage::awaited() const {
  std::vector<DeviceId> devices;
  for (const Peer& peer : peers_) {
    if (peer.awaited) devices.push_back(peer.device);
  }
  return devices;
}

std::vector<PieceItem> OutgoingMessage::cut(const PieceItem& bare, std::size_t room, std::size_t most,
                                            bool whole) const {
  RangeSet wanted;
  wanted.add({whole ? 0 : unsent_from_, size()});
  for (const Peer& peer : peers_) {
    if (std::count(bare.named.begin(), bare.named.end(), peer.device) == 0) continue;
    for (const RangeSet::Range gap : peer.wanted.ranges()) wanted.add(gap);
  }
  std::vector<PieceItem> train;
  for (const RangeSet::Range range : wanted.ranges()) {
    for (std::size_t at = range.first; at < range.end && train.size() < most; at += room) {
      PieceItem& piece = train.emplace_back(bare);
      piece.offset = at;
      piece.bytes = ByteView(bytes_).subspan(at, std::min(room, range.end - at));
    }
  }
  if (train.empty()) train.push_back(bare);
  for (std::size_t i = 0; i < train.size(); ++i) train[i].following = train.size() - 1 - i;
  return train;
}

void OutgoingMessage::on_sent(const std::vector<PieceItem>& train) {
  const bool bare = train.front().bytes.empty();
  for (Peer& peer : peers_) {
    if (!bare && std::exchange(peer.lacking, false)) peer.share_had = 1;
    for (const PieceItem& piece : train)
      peer.wanted.remove({piece.offset, piece.offset + piece.bytes.size()});
  }
  for (const DeviceId device : train.front().named) {
    Peer& peer = peer_of(device);
    ++peer.asks;
    peer.awaited = true;
  }
  if (!bare) unsent_from_ = size();
}

bool OutgoingMessage::on_answer(const AnswerItem& answer) {
  Peer& peer = peer_of(answer.from);
  peer.wanted = {};
  for (const RangeSet::Range gap : answer.gaps) peer.wanted.add({gap.first, std::min(gap.end, size())});
  const std::size_t lacks = peer.wanted.count_without({});
  // One that has replied already is only asked again if its reply was of no use.
  const bool stalled =
      peer.lacked == 0 || (lacks > 0 && peer.asks > 1 && lacks + kLeastProgress > peer.lacked);
  if (std::exchange(peer.awaited, false) && stalled) {
    ++peer.stalls;
    stalled_ = true;
  }
  peer.answered = true;
  peer.lacked = lacks;
  peer.lacking = lacks > 0;
  peer.share_had = stalled && lacks == 0 ? 0 : 1 - static_cast<double>(lacks) / static_cast<double>(size());
  return !stalled;
}

bool OutgoingMessage::end_round() {
  for (Peer& peer : peers_) {
    if (!std::exchange(peer.awaited, false)) continue;
    ++peer.stalls;
    stalled_ = true;
  }
  return std::exchange(stalled_, false);
}

}  // namespace meshtime
