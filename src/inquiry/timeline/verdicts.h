// The verdict on each stamp of one device, and its issuer's name, as every reader is told them.
#pragma once

#include "inquiry/names.h"
#include "inquiry/notes/note_book.h"
#include "inquiry/timeline/events.h"
#include "inquiry/timeline/try_book.h"

namespace meshtime::inquiry {

/// It keeps nothing of the archive or its judge, and so may outlive them.
class Verdicts {
 public:
  /// By each record alone.
  Verdicts(const RosterPtr& roster, DeviceId device);
  Verdicts(const Judge& judge, DeviceId device, Dossier dossier, NoteBook notes);

  /// Names and places are this newer roster's from now on.
  void follow(const RosterPtr& roster);
  /// What the stamp states, narrowed by any notes. Its only caution so far is theirs.
  [[nodiscard]] Event stated(const Entry& entry, std::size_t index) const;
  /// Adds who and where its issuer was, and all that is held against it. The stamp must verify.
  void judge(Event& event, const Entry& entry, const SignatureCheck& signature) const;

  [[nodiscard]] const Dossier& dossier() const { return dossier_; }
  [[nodiscard]] const TryBook& tries() const { return tries_; }

 private:
  RosterPtr roster_;
  DeviceId device_;
  std::optional<Whereabouts> whereabouts_{std::in_place, *roster_, device_};
  Dossier dossier_;
  NoteBook notes_;
  TryBook tries_;
};

}  // namespace meshtime::inquiry
