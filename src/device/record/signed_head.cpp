#include "device/record/signed_head.h"

#include <algorithm>

#include "device/wire/claim.h"

namespace meshtime {

Note head_note(const SignedHead& head) {
  Writer out;
  out.byte(static_cast<std::uint8_t>(head.occasion));
  out.varint(head.size);
  for (const Nanos time : {head.mesh_time.ns, head.true_time.ns})
    out.varint(static_cast<std::uint64_t>(std::clamp<Nanos>(time, 0, kMaxTime)));
  return {NoteKind::head, out.take()};
}

std::optional<SignedHead> decode_head(const Note& note) {
  if (note.kind != NoteKind::head) return std::nullopt;
  Reader in(note.body);
  const SignedHead head{
      static_cast<SignedHead::Occasion>(in.varint(static_cast<std::uint8_t>(SignedHead::Occasion::closing))),
      in.varint(kMaxSeq),
      {in.natural(kMaxTime)},
      {in.natural(kMaxTime)}};
  return in.done() ? std::optional(head) : std::nullopt;
}

}  // namespace meshtime
