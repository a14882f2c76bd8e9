# A label name that is not ASCII cost the alert

**Found by** two independent testers (models), on real processes.

**How it showed.** Alertmanager 0.25 answered 400 to an alert with the label `größe`, which came from a field under the `json` stage. Recorded series had the same name, which Remote Write 1.0 forbids.

**Cause.** Only the names in rule files and flags were checked.

**Fix.** `add_outgoing_labels` replaces each refused character, and repairs invalid UTF-8 in values. An alert does not resolve another that has the same outgoing labels.

**Rejected.** Renaming before the templates would break those that use the original name. Sending the original name first, and the replacement after a 400, would give two Alertmanagers different alerts.

**Cost.** An Alertmanager that accepts UTF-8 names gets the replacement too.

**Test.** `RulerEditTest.SendsOnlyLabelNamesThatTheDestinationsAccept`.
