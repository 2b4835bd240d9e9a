#include "inquiry/timeline/verdicts.h"

namespace meshtime::inquiry {

Verdicts::Verdicts(const RosterPtr& roster, DeviceId device)
    : roster_(roster), device_(device), dossier_({}), notes_({}, roster) {}

Verdicts::Verdicts(const Judge& judge, DeviceId device, Dossier dossier, NoteBook notes)
    : roster_(judge.archive().roster()),
      device_(device),
      dossier_(std::move(dossier)),
      notes_(std::move(notes)),
      tries_(judge, device) {}

void Verdicts::follow(const RosterPtr& roster) {
  if (roster->head() == roster_->head()) return;
  whereabouts_.emplace(*roster, device_);
  roster_ = roster;
}

Event Verdicts::stated(const Entry& entry, std::size_t index) const {
  const Stamp& stamp = entry.stamps.at(index);
  Event event{.id = {entry.log, entry.seq, index},
              .digest = stamp.digest,
              .timing = timing_of(entry, index, dossier_.counters().of(entry.log.boot)),
              .label = stamp.label,
              .data = stamp.data,
              .urgent = stamp.urgent};
  Judgement of_notes;
  event.reconciled = !notes_.apply(event.timing, &of_notes).empty();
  event.caution = std::move(of_notes.caution);
  return event;
}

void Verdicts::judge(Event& event, const Entry& entry, const SignatureCheck& signature) const {
  event.issuer = issuer_now(entry, *roster_);
  event.name = issuer_name(entry, *roster_);
  event.place = whereabouts_.value().of(entry, event.timing.likely());
  Judgement judgement = dossier_.on(entry, event.id.index, signature);
  judgement.add(event.caution, false);
  judgement.add(whereabouts_.value().caution(entry, event.timing.likely()), false);
  if (const Tries* tries = tries_.of(event.id); tries != nullptr && tries->first == event.id) {
    tries->add_to(judgement, event.id);
    event.other_tries = tries->others;
  }
  event.timing.in_doubt = judgement.in_doubt;
  event.caution = std::move(judgement.caution);
}

}  // namespace meshtime::inquiry
