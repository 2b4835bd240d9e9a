#include "device/wire/envelope.h"

#include "common/base/codec.h"
#include "common/base/error.h"
#include "device/wire/beacon_layout.h"

namespace meshtime {

static_assert(kMaxDevices < 1U << (layout::kDevice + 14), "no beacon starts with two zero bytes");

Bytes encode_envelope(const Envelope& envelope) {
  ensure(envelope.enclosed.size() <= kLongestEnclosed, "an enclosed beacon's length fits a byte");
  Writer out;
  out.byte(0);
  out.byte(0);
  out.byte(static_cast<std::uint8_t>(envelope.enclosed.size()));
  out.raw(envelope.enclosed);
  out.raw(envelope.own);
  return out.take();
}

Envelope open_envelope(ByteView body) {
  if (body.size() < kEnvelopeBytes || body[0] != 0 || body[1] != 0 || body[2] > body.size() - kEnvelopeBytes)
    return {.own = body};
  return {body.subspan(kEnvelopeBytes, body[2]), body.subspan(kEnvelopeBytes + body[2])};
}

}  // namespace meshtime
