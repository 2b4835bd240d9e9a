#include "device/join/door.h"
#include "device/join/newcomer.h"
#include "device/mac/frames.h"
#include "device/roster/test_mine.h"
#include "fuzz/checks.h"
#include "fuzz/targets.h"

namespace meshtime::fuzz {

// Each step of the input waits, and then lays its bytes over the last frame of either side. It may seal the
// result, as one that holds a key could.
void joining(ByteView input) {
  static const TestMine mine(8, {.ratings = {.max_frame_bytes = 116}});
  static const Identity sponsor{0, 1, test_key(0), mine.roster};
  static const KeyPair key = test_key(1);
  static const SharedKey shared = ed25519().agree(key, sponsor.key.public_key).value_or(SharedKey{});
  Counter now;
  UptimeClock clock(now);
  join::Door door(sponsor, clock,
                  {[&](Nanos /*length*/, std::uint8_t /*channel*/) { return clock.now(); },
                   [](std::span<const PublicKey> keys) { return keys.size() > 1; }});
  join::Newcomer newcomer({key, mine.authority.public_key, mine.roster->rules()}, now);
  std::array<Bytes, 2> last;
  const auto deliver = [&](const Bytes& frame) {
    if (const auto body = knock_body(frame)) door.on_frame(*body);
    newcomer.on_frame(frame, now);
  };
  for (Reader in(input); !in.rest().empty();) {
    const unsigned how = in.byte();
    clock.read(now = now + Nanos{how / 4} * 20 * kMillisecond);
    newcomer.on_timer(now);
    std::array<std::vector<OutgoingFrame>, 2> sent{std::exchange(newcomer.output().frames, {})};
    door.on_timer(sent[1]);
    for (const std::size_t side : {0U, 1U}) {
      for (const OutgoingFrame& frame : sent.at(side)) {
        ensure(frame.bytes.size() <= 116 && frame.channel == 0, "a frame fits the radio");
        deliver(last.at(side) = frame.bytes);
      }
    }
    Bytes bent = last.at(how % 2);
    const ByteView changes = in.sized();
    bent.resize(std::max(bent.size(), changes.size()));
    for (std::size_t at = 0; at < changes.size(); ++at) bent[at] ^= changes[at];
    if ((how & 2U) != 0 && bent.size() > 5) {
      Writer out;
      out.raw(ByteView(bent).first(bent.size() - 4));
      out.word(static_cast<std::uint32_t>(ed25519().mac(shared, out.view().subspan(1))));
      bent = out.take();
    }
    deliver(bent);
    deliver({changes.begin(), changes.end()});
  }
  ensure(!newcomer.roster() || newcomer.roster()->head() == mine.roster->head(),
         "a newcomer takes only its authority's roster");
}

}  // namespace meshtime::fuzz
