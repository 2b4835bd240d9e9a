// Trails that wait to share a signature. Meanwhile they lie in one row of the disk, which outlasts a power
// cut.
#pragma once

#include "device/record/entry.h"

namespace meshtime {

/// While nothing can be signed, the oldest give way.
class WaitingTrails {
 public:
  /// One trail of this start, of the kind `trail` or `links`.
  void add(Note trail);
  /// Takes the row that an earlier start left. True if it held any.
  bool inherit(ByteView row);

  [[nodiscard]] bool empty() const { return own_.empty() && inherited_.empty(); }
  /// Of this start's.
  [[nodiscard]] std::size_t count(NoteKind kind) const;
  /// All of them, in as few notes as will hold them.
  [[nodiscard]] std::vector<Note> notes() const;
  [[nodiscard]] Bytes row(const Bytes& early_links) const;

 private:
  std::vector<Note> own_;
  std::vector<Note> inherited_;
};

}  // namespace meshtime
