// The notes that may be applied to one device's stamps. Anybody can sign a note and no root covers one, so
// each is held against the archive whenever it is used.
#pragma once

#include "inquiry/judge/judge.h"
#include "inquiry/notes/note.h"

namespace meshtime::inquiry {

enum class NoteUse : std::uint8_t {
  none,
  counting,  ///< It matters only whether its stamps get a time, and not which.
  full,
};
using NoteFilter = std::function<NoteUse(const OpenNote&)>;

/// Whether a landmark is in doubt or from after its key's revocation, or the note takes the issuer's counter
/// to be unbroken, and it is not known to be, from the note's first instant to its last.
bool is_doubted(const OpenNote& note, const Judge& judge, const Dossier& dossier);

class UnseenSteps;
/// Makes a note allow for each step that those may hide.
void allow_for_steps(OpenNote& note, UnseenSteps& steps);

/// Whether the note may give a stamp any time near that span.
bool may_bear_on(const OpenNote& note, Interval<MeshTime> span);
/// Picks the notes that are about one stamp.
inline auto covering(const Answer& answer) {
  return [answer](const OpenNote& note) {
    return note.issuer.boot == answer.boot && note.span.contains(answer.counter) ? NoteUse::full
                                                                                 : NoteUse::none;
  };
}

/// What the voters' notes say of hindsight time. It reads them when they are first needed. Safe from any
/// thread. The judge must outlive it.
class VotersPassages {
 public:
  explicit VotersPassages(const Judge& judge) : judge_(judge) {}
  /// Valid as long as this is.
  const std::vector<Passage>& of(const std::vector<DeviceId>& voters);

 private:
  const Judge& judge_;
  std::mutex mutex_;
  std::map<std::vector<DeviceId>, std::vector<Passage>> passages_;
};

class NoteBook {
 public:
  /// With no archive, a note rests on its signer's word, and one that allows for no step gives only an
  /// estimate. One that does not verify is left out.
  NoteBook(const std::vector<Bytes>& notes, const RosterPtr& roster);
  /// The archive's notes on the device, and then `more`. It also leaves out those that are doubted, and those
  /// whose landmarks the archive lacks, which is no fault while they are retired.
  /// Given `wanted`, it only checks the form of the rest, and leaves them out.
  NoteBook(const Judge& judge, DeviceId device, const Dossier& dossier, const std::vector<Bytes>& more = {},
           const NoteFilter& wanted = {});

  /// A note that proves less than it says must not be handed on. This puts notes that say no more in its
  /// place, signed by a key that is then forgotten.
  void sign_amendments();

  /// From now on, `apply` gives hindsight time too.
  void consult(VotersPassages& voters);
  /// Of its notes with knots, but for any whose landmarks may have been made after an excerpt's root.
  [[nodiscard]] std::vector<const OpenNote*> with_passages() const;

  /// Applies every note that covers the stamp, and returns those that narrow its answer. Adds any caution to
  /// `judgement`.
  std::vector<const OpenNote*> apply(Timing& timing, Judgement* judgement = nullptr) const;
  [[nodiscard]] const std::vector<OpenNote>& notes() const { return notes_; }
  /// The fault of each note that is false.
  [[nodiscard]] const std::vector<std::string>& problems() const { return problems_; }

 private:
  void open(const std::vector<Bytes>& notes);
  void put_estimates_last();

  RosterPtr roster_;
  std::vector<OpenNote> notes_;
  std::set<Digest> uncovered_;  ///< Landmarks that an excerpt does not prove to be under its root.
  std::vector<std::string> problems_;
  std::vector<std::pair<OpenNote, HindsightClock>> clocks_;  ///< Each with whose stamps it is about.
};

}  // namespace meshtime::inquiry
