// A batch as a packet under its sender's MAC, and a gateway's answer to one that a holder sent.
#pragma once

#include "device/uplink/packet.h"

namespace meshtime::uplink {

/// What a batch may spend in queues, and at a gateway that waits for its partner.
inline constexpr Nanos kGatewayPatience = 16 * kSecond;

/// Attempt 0 takes the shortest way, and later ones each lane in turn.
Packet batch_packet(Context& context, Packet::Kind kind, const Route& route, unsigned attempt,
                    ByteView batch);

struct SentBatch {
  PublicKey sender{};
  ByteView bytes;
};

/// Absent unless the first device of the packet's path made its MAC.
std::optional<SentBatch> check_batch_packet(Context& context, const Packet& packet);

/// A gateway's answer to a batch of copies. It is no acknowledgement, and lets nothing be erased: a holder
/// may have left out receipts that the issuer has yet to send.
struct Wanted {
  LogId log;
  Seq after = 0;  ///< The end of the batch.
  Seq next = 0;   ///< The first entry from there on that the gateway wants.
};

Bytes seal_wanted(Context& context, const PublicKey& holder, const Wanted& wanted);
/// Takes the untrusted body of any reply.
std::optional<Wanted> open_wanted(Context& context, const PublicKey& gateway, ByteView body);

/// How long the answer to a batch may take over so many hops.
Nanos answer_patience(const Context& context, int hops);

}  // namespace meshtime::uplink
