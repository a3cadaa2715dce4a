package daemon

import (
	"context"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/tracing"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// openRecorder sets Recorder and makes Sender use it, if the node has a trace directory.
func (s *Process) openRecorder(options Options) (err error) {
	directory := options.Node.Telemetry.TraceDirectory
	if directory == "" {
		return nil
	}
	id, _ := s.getNodeKeys().getID(s.Keys.SigningKey.GetPublicKey())
	isSelf := func(party protocol.Party) bool { return party.Key == id }
	role := "worker"
	switch {
	case slices.ContainsFunc(s.Genesis.Referees, isSelf):
		role = "replica"
	case slices.ContainsFunc(s.Genesis.Coordinators, isSelf):
		role = "coordinator"
	case options.Listen == "":
		role = "operator"
	}
	s.Recorder, err = tracing.NewRecorder(directory, options.Node.Name, role, id, s.Loop)
	s.Sender = recordingSender{translatingSender{s}}
	return err
}

func (s *Process) runRecorder(ctx context.Context) {
	if s.Recorder == nil {
		return
	}
	if err := s.Recorder.Run(ctx); err != nil {
		s.Logger.Error("tracing has stopped", "error", err)
	}
}

// recordingSender is used inside the loop, unlike the translatingSender of tunnels.
type recordingSender struct{ translatingSender }

func (s recordingSender) Send(to signature.PublicKey, m message.Message) {
	s.Recorder.RecordMessage(tracing.EventSent, to, m)
	s.translatingSender.Send(to, m)
}
